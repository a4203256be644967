gimbal_layer(coordinator gimbal_wire)
