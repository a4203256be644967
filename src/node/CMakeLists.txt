find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

gimbal_layer(node gimbal_gateway gimbal_io gimbal_shard gimbal_coordinator PkgConfig::prometheus)

find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
gimbal_embed_web(gimbal_node ${CHART_JS} ${web_files})

gimbal_fuzzer(admin gimbal_node)
gimbal_fuzzer(bulk gimbal_node)
gimbal_fuzzer(credentials gimbal_node)
gimbal_fuzzer(http gimbal_node)
gimbal_fuzzer(messages gimbal_node)
