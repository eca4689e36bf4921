# Honest forecasts

Uneven swarms lost most of their compute to [top-ups that repeat](bugs/late-1501-top-ups-repeat.md), and to forecasts that counted on idle peers.
