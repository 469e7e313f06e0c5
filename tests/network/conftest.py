import pytest

from pushsum.identity.credentials import load_credentials
from pushsum.network.addresses import open_listener
from tests.network.support import Endpoint


@pytest.fixture
def open_endpoint(swarm):
    endpoints = []

    async def open_one(credentials_path=None, host="127.0.0.1", **options):
        credentials = load_credentials(credentials_path or swarm.enroll_device())
        endpoints.append(Endpoint(credentials, await open_listener(host, 0), **options))
        return endpoints[-1]

    open_one.endpoints = endpoints
    return open_one
