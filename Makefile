BUILD_DIR ?= build
CMAKE_OPTIONS ?=
PREFIX ?= /usr/local
BUILD_JOBS ?= $(shell tools/count_build_jobs.sh)
BENCHMARK_OPTIONS ?=
AUDIT_OPTIONS ?=
CTEST_OPTIONS ?=
PYTEST_OPTIONS ?=
# Most pytest cases are jobs of several processes that spend their time waiting for timeouts.
CTEST_JOBS ?= $(shell echo $$(($$(nproc) / 4 + 3)))
TEST_JOBS ?= $(shell echo $$(($$(nproc) * 5 / 8 + 2)))

CONFIGURE = cmake -S . -B $(BUILD_DIR) -G Ninja $(CMAKE_OPTIONS)
BUILD = cmake --build $(BUILD_DIR) --parallel $(BUILD_JOBS)
# Some tests run make, which must not inherit the options of this one.
PYTEST = MAKEFLAGS= LIBRA_BUILD_DIR=$(BUILD_DIR) pytest-3 -q

.PHONY: all install package test-build test ctest pytest pytest-exclusive audit demo benchmark clean

all:
	tools/install_packages.sh build
	test -f $(BUILD_DIR)/build.ninja || $(CONFIGURE) -DLIBRA_BUILD_TESTS=OFF
	$(BUILD)

install: all
	umask 022 && DESTDIR="$(DESTDIR)" cmake --install $(BUILD_DIR) --prefix "$(patsubst ~/%,$(HOME)/%,$(PREFIX))"

package: all
	tools/install_packages.sh package
	umask 022 && cpack --config $(BUILD_DIR)/CPackConfig.cmake

test-build:
	tools/install_packages.sh build package test
	$(CONFIGURE) -DLIBRA_BUILD_TESTS=ON
	$(BUILD)

test: ctest pytest
ifneq ($(EXCLUSIVE_TESTS),no)
	$(PYTEST) -m exclusive --numprocesses 1
endif

ctest: test-build
	ctest --test-dir $(BUILD_DIR) --output-on-failure --timeout 900 --parallel $(CTEST_JOBS) $(CTEST_OPTIONS)

pytest: test-build
	$(PYTEST) -m 'not exclusive' --numprocesses $(TEST_JOBS) $(PYTEST_OPTIONS)

pytest-exclusive: test-build
	$(PYTEST) -m exclusive --numprocesses 1 $(PYTEST_OPTIONS)

audit: test-build
	LIBRA_BUILD_DIR=$(BUILD_DIR) PYTHONPATH=tests python3 -m audit run $(AUDIT_OPTIONS)

demo: all
	tools/demo.sh $(BUILD_DIR)

benchmark: all
	python3 -m benchmarks.harness --build $(BUILD_DIR) $(BENCHMARK_OPTIONS)

clean:
	rm -rf $(BUILD_DIR)
