convoy_test(s3 convoy_s3)
