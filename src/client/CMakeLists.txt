gimbal_layer(client gimbal_base)
target_include_directories(gimbal_client PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/include)
