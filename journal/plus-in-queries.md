# A plus sign in a query

## Problem

The docs promise percent-encoding, in which `+` is itself, but the server decoded queries as HTML forms. The id
`2027-01-08T01:00:00+00:00`, sent with curl, was saved with a space, so a retry through `Client` applied twice.

## Options

1. **Refuse an unescaped `+`.** It is never wrong, but it breaks programs that follow the docs.
2. **Always a plus sign.** An update that 0.1 saved and that is retried after the upgrade would apply twice.
3. **Treat `+` and a space as equal everywhere.** Two different ids of the Python API would collide.
4. **A plus sign, unless only the form-decoded id has a receipt.** Chosen. It costs at most two look-ups, only for such ids.

I saved an update with curl on 0.1, restarted the directory with this version and repeated the request. It returned the
first receipt. What remains: a form encoder that sends a new id `a b` as `a+b` saves it as `a+b`. Its own retries are safe.
