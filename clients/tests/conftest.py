import cluster
import pytest


@pytest.fixture(scope="session")
def node(tmp_path_factory):
    """A real node that runs Notes.java."""
    with cluster.notes(tmp_path_factory.mktemp("notes")) as started:
        yield started
