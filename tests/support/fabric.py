"""The condition for tests over libfabric."""

import ctypes.util
from pathlib import Path

import pytest

needs_libfabric = pytest.mark.skipif(
    not Path("/usr/include/rdma/fabric.h").exists() or not ctypes.util.find_library("fabric"),
    reason="libfabric-dev is not installed",
)
