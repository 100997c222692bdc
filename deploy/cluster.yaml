# Three machines, each with one replica of every partition. Every machine gets the same file.
# The hosts are not loopback, so TLS is on: run `unpick secrets create` once, and see docs/operate/deploying.md.
name: shop
secrets: /etc/unpick/secrets

jars:
  - path: /etc/unpick/services/shop.jar

# Add services only at the end, and never change a service's number of partitions.
# Each gets 16, so that it can grow onto more machines later.
partitions: 16
services:
  - {name: orders}
  - {name: billing}

# A node listens on its port for clients, and on the next one for other nodes.
nodes:
  - {name: north, host: north.example.com, port: 7100, memory: 4g, data: /var/lib/unpick/north}
  - {name: east, host: east.example.com, port: 7100, memory: 4g, data: /var/lib/unpick/east}
  - {name: west, host: west.example.com, port: 7100, memory: 4g, data: /var/lib/unpick/west}

connectors:
  mail: {type: smtp, host: smtp.example.com, port: 587, from: shop@example.com, username: shop, passwordEnv: SMTP_PASSWORD}
