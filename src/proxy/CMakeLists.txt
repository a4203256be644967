gimbal_layer(proxy gimbal_client gimbal_node)
