#include "profile/save_meter.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

ProgressMark create_mark(int time_s, std::uint64_t operation_count) {
  return {TimePoint(std::chrono::seconds(time_s)), operation_count};
}

TEST(SaveMeter, TheSavedStateIsThatOfTheStartOfTheLastConfirmedSave) {
  SaveMeter meter;
  meter.record_start(create_mark(100, 0));
  EXPECT_EQ(meter.get_saved_time(), std::nullopt);
  meter.record_confirmation(create_mark(160, 0));
  meter.record_start(create_mark(200, 0));
  EXPECT_EQ(meter.get_saved_time(), create_mark(100, 0).time);
}

TEST(SaveMeter, TheDelayComparesTheSpeedDuringSavesWithThatBetweenThem) {
  SaveMeter meter;
  meter.record_start(create_mark(100, 7));
  meter.record_confirmation(create_mark(120, 157));
  EXPECT_EQ(meter.create_profile(), (SaveProfile{1, 20, 20}));
  meter.record_start(create_mark(220, 1157));
  meter.record_confirmation(create_mark(230, 1247));
  EXPECT_EQ(meter.create_profile(), (SaveProfile{2, 30, 20, 30, 6}));
}

}  // namespace
}  // namespace libra
