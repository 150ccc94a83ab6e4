-- Changes one row of an app's data in Redis, and records the change for move.py in the same step.
-- It gives 1 if the row has changed, and 0 if not. See ../importing.md.
--
--   KEYS[1]           ARGV
--   a set             add MEMBER, or remove MEMBER
--   a post's hash     create FIELD VALUE..., edit TEXT, or delete
local key, verb = KEYS[1], ARGV[1]
local member = (verb == 'add' or verb == 'remove') and ARGV[2] or ''

-- The row's fields and values as JSON, or an empty text if there is no such row.
local function row()
  if member ~= '' then
    return redis.call('SISMEMBER', key, member) == 1 and '[]' or ''
  end
  local fields = redis.call('HGETALL', key)
  return #fields > 0 and cjson.encode(fields) or ''
end

local before = row()
if verb == 'add' then
  redis.call('SADD', key, member)
elseif verb == 'remove' then
  redis.call('SREM', key, member)
elseif verb == 'create' then
  if before == '' then redis.call('HSET', key, unpack(ARGV, 2)) end
elseif verb == 'edit' then
  if before ~= '' then redis.call('HSET', key, 'text', ARGV[2]) end
elseif verb == 'delete' then
  redis.call('DEL', key)
else
  return redis.error_reply('unknown verb')
end
local after = row()
if after == before then return 0 end

local stage = redis.call('GET', 'feedshift:stage')
if stage then
  -- The copy passes over a marked row, so its first change must bring along what it was.
  local is_first = stage == 'copying' and redis.call('SADD', 'feedshift:changed', key .. ' ' .. member) == 1
  redis.call('XADD', 'feedshift:outbox', '*', 'key', key, 'member', member, 'verb', verb,
    'original', is_first and before or '', 'after', after)
end
return 1
