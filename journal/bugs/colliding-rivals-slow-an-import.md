# Rivals with colliding ids made an import quadratic

## Found by

An independent test of the operator's tools, by a model.

## How it showed

It was found by reading. In a test, 200,000 rivals whose identities have one hash were not matched within 40 s.

## Cause

The identities were keys of a hash set, and had no order by which it could search a crowded bucket.

## Fix

They are now comparable. It costs nothing.

## Test

`RivalsTest`.
