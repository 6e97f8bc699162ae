# What clients/check installs with micromamba, to build and test the Python client.
channels: [conda-forge]
dependencies:
  - python=3.11.17
  - gunicorn=25.3.0
  - jsonschema=4.26.0
  - msgspec=0.20.0
  - mypy=2.3.0
  - opentelemetry-api=1.44.0
  - pip=26.2.1
  - psycopg=3.3.3
  - psycopg-pool=3.3.0
  - pytest=9.1.1
  - python-build=1.6.1
  - ruff=0.16.9
  - setuptools=84.0.0
  - urllib3=2.8.0
  - uvicorn=0.54.0
