# TLS between nodes, with no certificates to manage

## The problem

In 0.2.0 nodes proved the cluster secret and then spoke in the clear, as did admin ports. Anybody on that
network could read positions and operators' tokens. Encryption had to be the default, so it could ask nothing
new of an operator.

| Option for links between nodes | Verdict |
|---|---|
| A certificate for each node | 200 machines' certificates to issue and renew, and an expiry stops the cluster |
| Our own encryption under the secret | A home-made protocol |
| TLS from the first byte, with a pre-shared key | A node of 0.2.0 could not connect, so there would be no rolling upgrade |
| The old proofs, and then TLS 1.3 with a key derived from the secret | Chosen. The offer of TLS is inside the proofs, so it cannot be stripped, and an old node still connects |

Prometheus, browsers and proxies know nothing of pre-shared keys, so admin ports need certificates. Each node
derives the same authority from the cluster secret and signs its own, afresh every 30 days. Nothing is stored or
copied. This gives away nothing new, since any node already holds the secret.

An admin port speaks HTTP too, for health checks and for the machine itself, and refuses tokens from elsewhere
over HTTP. A second port would have changed every firewall and config.

etcd stays plain by default. It is another program with its own settings, and holds only an election and the
list of nodes. `convoy keys issue` makes its certificates, and the manual's recipe was run with three members.

## What it costs

600 viewers on a lecture each, at 1.5 Mbit/s for 40 s, with three edges on two shared cores of an AMD EPYC. Three runs each
of `benchmarks/deployment/run.sh`:

| Links | Stream servers' CPU seconds | Edges' CPU seconds | Median first frame, ms |
|---|---|---|---|
| Plain | 3.0–3.2 | 8.2–8.8 | 4.7 |
| TLS | 3.6–4.0 | 9.0–10.2 | 4.7–4.8 |

After 0.3.0 a node refuses a peer with the other setting, so one wrong config cannot leave links in the clear. The price is that
the setting changes only with a full stop. The store's commands had always offered TLS, and worked in a plain cluster only through
that leniency.

## No nonce twice

Convoy seals TLS 1.3 records itself after OpenSSL's handshake. A server's ticket has then used the first nonce, and we learnt that by
counting OpenSSL's debug callbacks. Had another version made fewer, a nonce would have repeated, which breaks AES-GCM.

| Option | Verdict |
|---|---|
| Send no tickets, and start at 0 | It still trusts OpenSSL to send nothing, and browsers could not resume |
| Have OpenSSL end with a key update, and start a fresh key | Safe, but every viewer's TLS library must then get a rarely used message right |
| **Pass the handshake's output through our own code, and count the records that open under the key** | Only bytes on the wire can repeat a nonce, and all of them are seen. It keeps a few KB until the handshake ends |

The fuzz target `tls_records` is a peer that has the keys, as random bytes would never pass the cipher.
