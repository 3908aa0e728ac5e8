# After an outage

## Followers left their gateways
