find_package(CLI11 REQUIRED)

gimbal_layer(sim gimbal_shard gimbal_coordinator gimbal_check gimbal_client absl::any_invocable)
target_include_directories(gimbal_sim PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(gimbal-sim sim_main.cc)
target_link_libraries(gimbal-sim PRIVATE gimbal_sim CLI11::CLI11)

include(ProcessorCount)
ProcessorCount(cores)
# More cores run more seeds, up to a point; beyond it they only finish sooner.
set(scale ${cores})
if(scale GREATER 16)
  set(scale 16)
endif()

# sim_test(NAME flags...) runs the simulator on all the cores that the tests may use.
function(sim_test name)
  add_test(NAME sim.${name} COMMAND gimbal-sim --jobs ${cores} ${ARGN})
  set_tests_properties(sim.${name} PROPERTIES PROCESSORS ${cores})
endfunction()

if(GIMBAL_PLANTED_BUGS)
  # A bug counts as caught by a failure, so first these cases must pass without one.
  sim_test(unplanted --cases story/ --script-seeds 3)
  sim_test(planted --cases story/ --script-seeds 3 --bugs-in ${PROJECT_SOURCE_DIR}/src)
  sim_test(planted_since --cases swarm-since --seeds 60 --plant once.since_spares_every_pull)
  set_tests_properties(sim.planted_since PROPERTIES PASS_REGULAR_EXPRESSION at_most_once)
elseif(GIMBAL_SANITIZE)
  math(EXPR seeds "10 * ${scale}")
  sim_test(campaign --cases story/,swarm,swarm-compound --seeds ${seeds})
else()
  math(EXPR seeds "1000 + 125 * ${scale}")
  sim_test(campaign --cases story/,aimed/,swarm --seeds ${seeds} --marks-in ${PROJECT_SOURCE_DIR}/src)
  math(EXPR seeds "200 + 40 * ${scale}")
  sim_test(compound --cases swarm-compound --seeds ${seeds})
  sim_test(sigterm --cases swarm-sigterm --seeds ${seeds})
  sim_test(limping --cases swarm-limping --seeds ${seeds})
  sim_test(since --cases swarm-since --seeds ${seeds})
  sim_test(memory --cases swarm-memory --seeds ${seeds})
  math(EXPR seeds "10 * ${scale}")
  sim_test(losses --cases swarm-of-losses --seeds ${seeds})
  sim_test(full --cases swarm-of-full-clusters --seeds 40)
  sim_test(full_machines --cases swarm-of-full-machines --seeds 100)
  sim_test(recoveries --cases swarm-of-recoveries --seeds 40)
  sim_test(power_cuts --cases swarm-of-power-cuts,swarm-of-power-cuts-strict --seeds 12)
  sim_test(gaps --cases swarm-of-gaps --seeds 40)
  sim_test(disks --cases swarm-with-disks,swarm-of-restarts --seeds ${seeds})
  sim_test(sigterm_more --cases swarm-sigterm-with-disks,swarm-sigterm-memory --seeds ${seeds})
  # These show open bugs. Each passes here if it fails with its own message.
  foreach(known "donors-give-up-the-memory-that-a-move-needs:waited in vain for the move to end"
                "a-member-that-is-restarted-while-it-catches-up-ends:waited in vain for the member to be complete"
                "a-server-that-is-cut-off-names-no-replaced-owner:sent to the owner that was replaced"
                "servers-that-stop-for-long-move-at-a-useful-rate:waited in vain for the move"
                "a-hung-disk-does-not-vouch-for-an-unrecorded-epoch:no disk here has is called saved"
                "a-granted-copy-is-not-stopped-by-much-garbage:waited in vain for the granted copy"
                "an-accepted-loss-keeps-a-transaction-whole:half of an MSET is left"
                "a-long-gap-leaves-a-state-that-was:a write is kept without the one before"
                "a-second-recovery-ends-after-many-writes:waited in vain for the second decider")
    string(REPLACE ":" ";" known ${known})
    list(GET known 0 story)
    list(GET known 1 failure)
    add_test(NAME sim.known.${story} COMMAND gimbal-sim --cases known/${story})
    set_tests_properties(sim.known.${story} PROPERTIES PASS_REGULAR_EXPRESSION ${failure})
  endforeach()
  # In one seed of ten the donors become members again, which keeps this bug from showing.
  set(story a-proposal-that-never-started-stops-no-recovery)
  add_test(NAME sim.known.${story} COMMAND gimbal-sim --cases known/${story} --script-seeds 8)
  set_tests_properties(sim.known.${story} PROPERTIES PASS_REGULAR_EXPRESSION "whole on the disks is refused")
  # See journal/bug-a-blank-new-member-makes-recover-refuse.md. Another change may alter this seed's course.
  add_test(NAME sim.known.a-blank-new-member COMMAND gimbal-sim --cases swarm-of-restarts --seed 7001007)
  set_tests_properties(sim.known.a-blank-new-member PROPERTIES PASS_REGULAR_EXPRESSION "only old or partial copies")
  # So may this one's. See journal/bug-an-interrupted-acceptance-is-noticed-late.md.
  add_test(NAME sim.known.an-interrupted-acceptance COMMAND gimbal-sim --cases swarm-of-losses --seed 7004058)
  set_tests_properties(sim.known.an-interrupted-acceptance PROPERTIES PASS_REGULAR_EXPRESSION "waited in vain for every tablet")
  add_test(NAME sim.large COMMAND gimbal-sim --cases large)
  add_test(NAME sim.determinism
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/determinism_test.sh $<TARGET_FILE:gimbal-sim>)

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
  foreach(bug LOSS_COVERS_LATER_EPOCHS LOST_COPY_CARRIES_ON)
    add_test(NAME model.${bug} COMMAND ${check_model} fails -DLOSS -DBUG=${bug})
  endforeach()
  add_test(NAME model.LATER_INSTALL_MEANS_NEVER
           COMMAND ${check_model} fails -DBUG=LATER_INSTALL_MEANS_NEVER ${four_epochs})
  foreach(bug INSTALL_PAST_FENCE APPEND_PAST_FENCE PROMISE_PAST_FENCE SKIP_PROPOSALS CHOOSE_TWICE
              APPLY_INHERITED_EARLY READ_PAST_INHERITED NO_WAIT WAIT_NOT_PASSED_ON COMMIT_WITHOUT_ALL)
    add_test(NAME model.${bug} COMMAND ${check_model} fails -DBUG=${bug})
  endforeach()
endif()
