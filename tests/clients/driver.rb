# Lets a test drive ruby-redis, with its default settings, as driver.mjs does the Node clients.

require "json"
require "redis"

_, port, reads = ARGV
client = Redis.new(cluster: ["redis://127.0.0.1:#{port}"], replica: reads == "backups")
methods = {
  "get" => ->(key) { client.get(key) },
  "swap" => ->(key, value) { client.getset(key, value) },
  "keys" => -> { client.scan_each.to_a },
  "scan" => ->(cursor) { %w[cursor keys].zip(client.scan(cursor)).to_h },
  "count" => -> { client.dbsize },
  "flush" => -> { client.flushall },
  "pipeline" => ->(*keys) { client.pipelined { |batch| keys.each { |key| batch.get(key) } } }
}

$stdout.sync = true
$stdin.each_line do |line|
  outcomes = JSON.parse(line).map do |name, *arguments|
    methods.fetch(name).call(*arguments)
  rescue Redis::BaseError, SystemCallError => e
    { error: e.inspect }
  end
  puts JSON.generate(outcomes)
end
