"""What Ray's autoscaler calls for a new machine. Ray's own stand-in gives them all one address."""

from functools import partial
from unittest import mock

from ray._private import parameter
from ray.autoscaler._private.fake_multi_node.node_provider import FakeMultiNodeProvider


class OwnAddresses(FakeMultiNodeProvider):
    def create_node_with_resources_and_labels(self, *arguments):
        placed = partial(parameter.RayParams, node_ip_address=f"10.0.0.{len(self._nodes) + 1}")
        with mock.patch.object(parameter, "RayParams", placed):
            super().create_node_with_resources_and_labels(*arguments)
