find_package(CLI11 REQUIRED)

gimbal_layer(sim gimbal_shard gimbal_coordinator gimbal_check gimbal_client gimbal_transfer gimbal_gateway
             absl::any_invocable)
target_include_directories(gimbal_sim PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(gimbal-sim sim_main.cc)
target_link_libraries(gimbal-sim PRIVATE gimbal_sim CLI11::CLI11)
if(NOT GIMBAL_SANITIZE)
  target_link_libraries(gimbal-sim PRIVATE jemalloc)
endif()

# sim_test(NAME flags...)
function(sim_test name)
  add_test(NAME sim.${name} COMMAND gimbal-sim ${ARGN})
  # It keeps JOBS CPUs busy.
  set_tests_properties(sim.${name} PROPERTIES LABELS pooled)
endfunction()

if(GIMBAL_PLANTED_BUGS)
  # A bug counts as caught by a failure, so first these cases must pass without one.
  sim_test(unplanted --cases story/:3)
  sim_test(planted --cases story/:3 --bugs-in ${PROJECT_SOURCE_DIR}/src
           --catchers ${CMAKE_CURRENT_SOURCE_DIR}/planted.txt)
  sim_test(planted_since --cases swarm-since:60 --plant once.since_spares_every_pull)
  set_tests_properties(sim.planted_since PROPERTIES PASS_REGULAR_EXPRESSION at_most_once)
  foreach(bug waitaof.takes_an_entry_for_a_commit_point format1.entries_pass_for_commit_points)
    sim_test(returns.${bug} --cases swarm-of-returns:40 --plant ${bug})
    set_tests_properties(sim.returns.${bug} PROPERTIES PASS_REGULAR_EXPRESSION "fell from")
  endforeach()
elseif(GIMBAL_SANITIZE)
  sim_test(campaign --cases story/,swarm:160,swarm-compound:160)
else()
  sim_test(campaign --marks-in ${PROJECT_SOURCE_DIR}/src --cases story/ aimed/ pair/ large noise crowd/
           swarm:3000)
  # The other swarms, each with its number of seeds. Their marks do not count.
  foreach(swarm
           swarm-clocks:840
           swarm-collections:840
           swarm-collections-memory:840
           swarm-collections-with-disks:840
           swarm-compound:840
           swarm-crowded-moves:60
           swarm-feed:200
           swarm-feed-collections:60
           swarm-feed-lists:40
           swarm-feed-waves:100
           swarm-feed-with-disks:30
           swarm-latecomers:100
           swarm-latecomers-on-three-machines:60
           swarm-kept-memory:200
           swarm-kept-memory-with-disks:60
           swarm-limping:840
           swarm-lists-and-sets:400
           swarm-memory:840
           swarm-of-disasters:160
           swarm-of-full-clusters:40
           swarm-of-full-machines:100
           swarm-of-kept-restarts:60
           swarm-of-losses:160
           swarm-of-power-cuts:12
           swarm-of-power-cuts-strict:12
           swarm-of-recoveries:40
           swarm-of-restarts:840
           swarm-of-returns:100
           swarm-of-stopped-full-machines:250
           swarm-of-stopped-machines:300
           swarm-of-sweeps:840
           swarm-of-waits:200
           swarm-planned-restarts:100
           swarm-proxies:400
           swarm-proxies-clocks:200
           swarm-proxies-compound:400
           swarm-proxies-sigterm-memory:100
           swarm-scripts:840
           swarm-sigterm:840
           swarm-sigterm-memory:840
           swarm-sigterm-with-disks:840
           swarm-since:840
           swarm-three-machines:200
           swarm-three-machines-with-disks:60
           swarm-waves:600
           swarm-waves-sigterm-memory:200
           swarm-waves-with-disks:100
           swarm-with-disks:840)
    string(REGEX REPLACE ":.*" "" name ${swarm})
    sim_test(${name} --cases ${swarm})
  endforeach()
  # Only in some seeds do the two servers have peers in common.
  sim_test(drain_beside_maintenance --cases pair/maintenance-then-drain:12)
  # These show open bugs. Each passes here if it fails with its own message. One that only some
  # seeds show ends with how many to run.
  foreach(known
          "a-chain-of-keys-is-followed-in-a-slow-move:the script is told to try again"
          "a-crash-with-etcds-leader-costs-under-2-s:the failover waits for etcd"
          "a-limping-owners-heir-serves-while-it-tries-a-recruit:the heir holds the request:12"
          "a-read-of-an-expired-key-outlasts-a-silent-member:the read waits for the silent member"
          "two-crashes-in-a-restart-cost-under-2-s:the slot waits for a disk"
          "a-frozen-client-gets-no-stale-read:the read is stale"
          "a-frozen-counter-gives-no-stale-read:the read is stale"
          "a-key-is-named-by-a-time-that-others-read:the script is told to try again"
          "a-leap-of-the-counter-ends-no-key:the key has ended early"
          "a-sound-minority-serves-without-a-coordinator:a sound tablet has stopped"
          "an-unheard-third-machine-lengthens-no-life:the key will live too long"
          "a-limp-is-found-on-a-crowded-machine:the slow server has kept its tablets"
          "a-repair-that-cannot-fit-makes-the-copies-that-do:tablets still lack a copy"
          "a-server-that-is-cut-off-names-no-replaced-owner:sent to the owner that was replaced"
          "a-link-that-fills-up-again-changes-no-member:a member has been replaced"
          "a-member-catches-up-after-its-replacement-has-ended:nobody can tell the changes"
          "an-overrun-filler-stops-no-deletion:a deletion was refused"
          "chunks-that-come-out-of-order-are-not-wasted:most chunks were wasted"
          "new-keys-make-way-for-the-deletions-behind-them:the member has not caught up"
          "old-disks-get-back-a-large-slot:a backup needs the slot twice"
          "short-lived-keys-do-not-fill-a-small-stand-in:tombstones have filled it"
          "the-halves-of-a-slot-meet-in-a-full-cluster:waited for memory until data was deleted")
    string(REPLACE ":" ";" known ${known})
    list(GET known 0 story)
    list(GET known 1 failure)
    list(APPEND known 1)
    list(GET known 2 seeds)
    add_test(NAME sim.known.${story} COMMAND gimbal-sim --cases known/${story} --script-seeds ${seeds})
    set_tests_properties(sim.known.${story} PROPERTIES PASS_REGULAR_EXPRESSION ${failure})
  endforeach()
  add_test(NAME sim.determinism
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/determinism_test.sh $<TARGET_FILE:gimbal-sim>)
  set_tests_properties(sim.determinism PROPERTIES PROCESSORS 2)

  set(check_model ${CMAKE_CURRENT_SOURCE_DIR}/model/check.sh)
  set(four_epochs -DEPOCHS=4 -DNO_READS)
  add_test(NAME model.three_epochs COMMAND ${check_model} holds)
  add_test(NAME model.four_epochs COMMAND ${check_model} holds ${four_epochs})
  foreach(ways OWNERSHIP_FIRST:THROUGH_BACKUPS OWNERSHIP_FIRST:SOURCE_RETURNS OWNERSHIP_FIRST:CANCELLING
               THROUGH_BACKUPS:OWNERSHIP_FIRST THROUGH_BACKUPS:SOURCE_RETURNS THROUGH_BACKUPS:CANCELLING
               COPY_FIRST:OWNERSHIP_FIRST COPY_FIRST:THROUGH_BACKUPS COPY_FIRST:CANCELLED
               SOURCE_RETURNS:COPY_FIRST CANCELLING:CANCELLED)
    string(REPLACE ":" ";-DTHEN=" flags -DFIRST=${ways})
    add_test(NAME model.${ways} COMMAND ${check_model} holds ${flags})
  endforeach()
  add_test(NAME model.loss COMMAND ${check_model} holds -DLOSS -DWIDE)
  foreach(bug LOSS_COVERS_LATER_EPOCHS VOID_COPY_CARRIES_ON SERVES_BEFORE_THE_CUT)
    add_test(NAME model.${bug} COMMAND ${check_model} fails -DLOSS -DBUG=${bug})
  endforeach()
  add_test(NAME model.LATER_INSTALL_MEANS_NEVER
           COMMAND ${check_model} fails -DBUG=LATER_INSTALL_MEANS_NEVER ${four_epochs})
  foreach(bug INSTALL_PAST_FENCE APPEND_PAST_FENCE PROMISE_PAST_FENCE SKIP_PROPOSALS CHOOSE_TWICE
              APPLY_INHERITED_EARLY READ_PAST_INHERITED NO_WAIT WAIT_NOT_PASSED_ON COMMIT_WITHOUT_ALL)
    add_test(NAME model.${bug} COMMAND ${check_model} fails -DBUG=${bug})
  endforeach()
  add_test(NAME model.silence COMMAND ${check_model} holds silence.pml)
  add_test(NAME model.overdue_promises COMMAND ${check_model} holds silence.pml -DPROMISES)
  foreach(bug TWO_OVERDUE_PROMISES ONE_SEAL_ENDS_THE_GRACE WAIT_FOR_ONE_GIVER)
    add_test(NAME model.${bug} COMMAND ${check_model} fails silence.pml -DPROMISES -DBUG=${bug})
  endforeach()
  foreach(bug OWNER_PASSES_GUARDED BACKUPS_AGREE_ON_UNGUARDED ANSWERER_APPLIES ANSWERER_FORGETS
              ASKER_OMITS_ITS_NOTE EARLIER_QUERY_WILL_DO GUARD_ENDS_WITH_THE_EPOCH)
    add_test(NAME model.${bug} COMMAND ${check_model} fails silence.pml -DBUG=${bug})
  endforeach()
endif()
