convoy_test(net convoy_net convoy_auth)
