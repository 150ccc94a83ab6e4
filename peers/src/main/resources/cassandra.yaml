cluster_name: peers
num_tokens: 1
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
dynamic_snitch: false
listen_address: 127.0.0.1
rpc_address: 127.0.0.1
storage_port: STORAGE_PORT
native_transport_port: NATIVE_PORT
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: 127.0.0.1:STORAGE_PORT
crypto_provider:
  - class_name: org.apache.cassandra.security.JREProvider
commitlog_sync: periodic
commitlog_sync_period: 10s
auto_snapshot: false
storage_compatibility_mode: NONE
disk_access_mode: mmap
memtable_allocation_type: offheap_objects
memtable:
  configurations:
    default:
      class_name: TrieMemtable
key_cache_size: 1024MiB
row_cache_size: 2048MiB
compaction_throughput: 0MiB/s
# Idle workers spin, so few threads make the most of a CPU-second.
native_transport_max_threads: 8
concurrent_reads: 8
concurrent_writes: 8
batch_size_warn_threshold: 10MiB
batch_size_fail_threshold: 15MiB
unlogged_batch_across_partitions_warn_threshold: 100000
read_request_timeout: 60s
write_request_timeout: 60s
native_transport_timeout: 60s
slow_query_log_timeout: 0ms
