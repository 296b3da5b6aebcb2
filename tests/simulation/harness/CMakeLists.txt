# A program that links this must link convoy_store_support too.
convoy_library(simulation convoy_edge convoy_stream convoy_load convoy_simulated_etcd)
