convoy_test(sandbox convoy_sandbox)
