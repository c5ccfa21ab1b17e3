# Sixty real sites, flooded, with a hub lost

## The question

On f884822, losing a hub while sixty sites were flooded made answers 35 s stale, and the flood's listing was not final ten minutes later. Since then, tails cross as pages, and chains
are renewed in turns. Do answers now stay within 12 s, and are all windows final within three minutes of the flood's end? One machine of 32 cores holds ten such sites, and the failure did not show with ten.
So it takes a machine of 4 cores for each site, and one of 8 for each hub and for the readers.
