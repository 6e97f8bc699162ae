import cluster
import drivers
import pytest
import workers


@pytest.fixture(scope="session")
def node(tmp_path_factory):
    """A real node that runs Notes.java."""
    with cluster.notes(tmp_path_factory.mktemp("notes")) as started:
        yield started


@pytest.fixture(scope="session", params=drivers.LANGUAGES)
def client(request):
    with drivers.start(request.param) as driver:
        yield driver


@pytest.fixture(scope="session")
def database():
    with workers.database() as started:
        yield started
