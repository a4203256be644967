find_package(OpenSSL 3 REQUIRED)

gimbal_layer(crypto gimbal_base OpenSSL::SSL)
