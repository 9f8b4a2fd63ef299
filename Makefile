BUILD_DIR ?= build
CMAKE_OPTIONS ?=
AUDIT_OPTIONS ?=
# Most tests are jobs of several processes that spend their time waiting for timeouts.
TEST_JOBS ?= $(shell echo $$(($$(nproc) / 4 + 3)))

CONFIGURE = cmake -S . -B $(BUILD_DIR) -G Ninja $(CMAKE_OPTIONS)

.PHONY: all test-build test audit demo clean

all:
	tools/install_packages.sh build
	test -f $(BUILD_DIR)/build.ninja || $(CONFIGURE) -DLIBRA_BUILD_TESTS=OFF
	cmake --build $(BUILD_DIR)

test-build:
	tools/install_packages.sh build test
	$(CONFIGURE) -DLIBRA_BUILD_TESTS=ON
	cmake --build $(BUILD_DIR)

test: test-build
	ctest --test-dir $(BUILD_DIR) --output-on-failure --timeout 900 --parallel $(TEST_JOBS)
	LIBRA_BUILD_DIR=$(BUILD_DIR) pytest-3 -q --numprocesses $(TEST_JOBS)

audit: test-build
	LIBRA_BUILD_DIR=$(BUILD_DIR) PYTHONPATH=tests python3 -m audit run $(AUDIT_OPTIONS)

demo: all
	tools/demo.sh $(BUILD_DIR)

clean:
	rm -rf $(BUILD_DIR)
