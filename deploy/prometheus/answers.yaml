# Both hubs are scraped, so that either may be lost, and a sum over both would count everything twice. So the scrape job
# renames their series to per_hub:skycube_answer_*, and these rules record skycube_answer_* from one hub for each job and query.
groups:
  - name: skycube-answers
    rules:
      # The hub whose answer misses the fewest sites, and of two such the one with the later window.
      - record: per_hub:chosen
        expr: >
          topk by (job, query) (1, per_hub:skycube_answer_window_end_timestamp_seconds
            - ignoring (state) 1e6 * per_hub:skycube_answer_sites{state="missing"})
      - record: skycube_answer_value
        expr: max without (instance) (per_hub:skycube_answer_value and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_low
        expr: max without (instance) (per_hub:skycube_answer_low and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_high
        expr: max without (instance) (per_hub:skycube_answer_high and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_maybe
        expr: max without (instance) (per_hub:skycube_answer_maybe and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_unlisted_low
        expr: max without (instance) (per_hub:skycube_answer_unlisted_low and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_unlisted_high
        expr: max without (instance) (per_hub:skycube_answer_unlisted_high and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_sites
        expr: max without (instance) (per_hub:skycube_answer_sites and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_final
        expr: max without (instance) (per_hub:skycube_answer_final and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_exact
        expr: max without (instance) (per_hub:skycube_answer_exact and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_rows
        expr: max without (instance) (per_hub:skycube_answer_rows and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_rows_omitted
        expr: max without (instance) (per_hub:skycube_answer_rows_omitted and on (job, instance, query) per_hub:chosen)
      - record: skycube_answer_window_end_timestamp_seconds
        expr: max without (instance) (per_hub:skycube_answer_window_end_timestamp_seconds and on (job, instance, query) per_hub:chosen)
