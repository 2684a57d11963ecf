# L4r: The registry client does not try the next URL after a 5xx answer

- State: fixed
- Test: `RegistryClientTest.triesTheNextUrlAfterAServerError`
- Found by: reading the code, after F6 and F7

With several URLs, only a failed connection led to the next one. A first registry that answered 503 therefore stalled the table, although the second
was healthy. The statuses 5xx, 408 and 429 now count as failures too. Repeating a registration is safe, because an equal schema gets the same ID.
